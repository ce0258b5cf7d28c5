<manifest xmlns:android="http://schemas.android.com/apk/res/android">
    <uses-permission android:name="android.permission.INTERNET" />
    <uses-permission android:name="android.permission.ACCESS_NETWORK_STATE" />
    <!-- To keep cellular up beside Wi-Fi. -->
    <uses-permission android:name="android.permission.CHANGE_NETWORK_STATE" />
</manifest>
